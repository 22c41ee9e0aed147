# Starts are refused for 5 minutes after an audience has left

Fixed for players that have their own connections to a gateway, also through a TCP load balancer. Open behind a proxy or CDN that shares its connections, and for browsers that keep theirs.

**Found by** a trial on 225 servers, and a model-run check of playback.

**Symptom.** After 583 viewers had left 13 full disks together, 119 of 120 starts were refused.

**Cause.** Viewers who fall silent together count as paused, and keep their capacity. Their windows also counted as the cost of the next viewers for a minute.

**Fix.** A viewer has left if a connection that carried only its stream for 8 s closes before its next request is due. A later close may be an idle timeout.
The others keep their capacity, at the mean load of 20 s before the departures. Part of the admission reserve counts toward it. The [journal](../outage-admission.md#an-audience-leaves) has the figures.

**Test.** `TestOnlyAPromptCloseOfAnOwnConnectionIsAnExit`, `TestExitsKeepNoCapacity`, `TestNextAudienceGetsTheReserveAtOnce`, `scenarios/outage-audience-*.yaml` and the script.
`TestDepartedAudienceLeavesItsCapacityToTheNext` has no connections, and is expected to fail.

**Cost.** An application that closes its connection as soon as it pauses counts as gone. If many do so together, and the next audience has taken their place, only the reserve covers their return.

**What failed.** Without that evidence, an audience that leaves and one that pauses send the same requests. Whatever is admitted after the first is admitted after the second, and stalls when it resumes.
Serving newcomers last was not built, because P4 covers them too.

**The conflict in numbers.** Simulated with shared connections, on seeds 1 to 3:

| A silent audience keeps its capacity for | It has left: refusals from 30 s on | It has paused for 110 s: stall ratio of the run |
| --- | --- | --- |
| **5 minutes** | 153, 159, 99 | 0, 0.01, 0% |
| 60 s | 108, 125, 83 | 0.04, 0.09, 0% |
| 20 s | 0, 0, 0 | 0.81, 0.51, 0.06% |

The last row stays under P4's 1% only narrowly, without a paused server and with a next audience that has had 80 s to arrive. A [slower pause](../gradual-pauses.md) of 150 s without any reserve stalled for 6 to 10%.

## Players with several connections

**Found by** reading. A log of ffmpeg's requests confirmed that it alternates between two connections, and players fetch audio on a second one.

**Cause.** A stream had one watched connection, and each change restarted its 8 s. The exits of such players always counted as pauses, even without a proxy.

**Fix.** Each of up to six connections has its own age. A viewer has left if all have closed, and one of its own before its next request was due.

**Test.** `TestExitOfAPlayerWithTwoConnections`. `outage-audience-leaves.yaml` passed beside the previous build. An earlier run on saturated cores had 3 refusals and starts of 4.6 s.

## A gradual rise of the exits

With closed connections, those exits already reserve nothing. Without them, a weaker [detection of gradual pauses](../gradual-pauses.md) was tried. Simulated, on one seed:

| Detection | 80% leave within 2 minutes, and are replaced: refusals | 60% pause within 2 minutes, for 150 s: stall ratio |
| --- | --- | --- |
| **From 1.25 times the usual rate** | 143 | 0.001% |
| From 2.5 times | 0 | 4.0% |
| Half of the detected viewers keep their capacity | Not run | 4.3% |
| None | 0 | 2.1% |

Each variant breaks P4. `TestGradualExitsLeaveTheirCapacityToTheNextViewers` is expected to fail.

## Evidence behind a proxy

None of these was built.

| Evidence | Obstacle |
| --- | --- |
| nginx reports the close of an idle connection | Its HTTP module has no hook for that. A `stream` server before it would, but browsers keep their connections anyway. |
| The same client connection starts another video | The start is hashed to another gateway. It says nothing about viewers who leave for good. |
| CMCD | Its keys accompany requests, and a player that exits or pauses sends none. The event reports of version 2 need a new endpoint, and players that are configured for it. |
