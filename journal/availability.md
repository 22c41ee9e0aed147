# Availability periods

**Problem.** A video played as soon as it was uploaded, and only a delete stopped one. A period must bind running streams within 10 s, also on a gateway that has lost metadata.

## How a running stream learns of a change

| Option | Result |
| --- | --- |
| Read the catalog for each request, as for a hidden file | 87,500 reads a second at the peak, and no playback without metadata. This was the first plan, from a wrong memory of how hides work. |
| Put the period into the stream's token only | A later withdrawal would reach no stream. |
| Send the new period in the removal log and the markers | A pending extension would be served before it survives the loss of the catalog. |
| **Send only "look this ID up again"** | Chosen. It needs the same quorum as a delete, and the lookup publishes pending writes. The trash uses it too. |

A refusal is confirmed by one shared lookup for each version. Otherwise a stream that starts on one gateway just after `publish` could get 403 from another, whose poll is up to 1 s old.

## Other choices

- **A withdrawal is a flag, not a bound.** With `until = now`, a nightly synchronization of license dates, or an upload with a period, would undo a legal takedown.
- **Only stream tokens are capped at `until`.** An edge never answers a start or a direct link without a gateway, so capping those would only break the links of a website after an extension. The capped token also hides the stream's start time, so in a video's last 24 hours the first read-ahead is that of a running stream.
- **A preview needs more than the scope `links`.** A website's token must not bypass an embargo.
- **A refusal names no bound,** because anybody with an old link could read the date of a premiere.
