# relayed_response_outlasts_period

**Found by** the recorded history's check.

**Symptom.** A slow viewer received most of a segment 30 s after the video's period had ended, if another gateway owned its stream.

**Cause.** A relaying gateway reads no record. It looked the period up only after a logged restriction, and a first upload logs none.

**Fix.** The owner sends the end of the period in `Vodstore-Period-End`, which the relaying gateway removes and puts into its lease.

**Test.** `TestPeriodEndsWhereNoRecordIsRead/RelayedResponse`, which fails without the header.

**Cost.** One header between gateways, for videos whose period has an end. A relaying gateway of v0.8.0 passes it on to the viewer, whose `max-age` already tells the same within the last day.

**What was rejected.** A lookup at the first renewal of each relayed response would read the catalog for every slow viewer's segment, and fail in an outage.
