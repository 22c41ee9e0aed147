# unready_gateway_refuses_moved_video

**Found by** reading, after the fix of [cut_off_gateway_loses_moved_fragments](cut_off_gateway_loses_moved_fragments.md).

**Symptom.** A gateway without metadata is unready while another has it. It refused a start if 5 homes of its record were unreachable, although one of them had moved, against P3.

**Cause.** The early refusal counted only the recorded homes.

**Fix.** It counts whole extra copies too, as the check of a forwarded request does. Without metadata, it also counts those that the open version has, and then asks the storage nodes.

**Rejected.** Without any check, a gateway that is cut off from members and homes would accept streams that it cannot serve.

**Test.** `TestUnreadyGatewayRefusesOnlyAStartThatLacksFragments` fails without the search, without the extra copies, and if it counts partial ones. The shortcut through the open version has no test.

**Cost.** A gateway that lacks both metadata and 5 homes refuses only after the search, which takes up to a few seconds.
