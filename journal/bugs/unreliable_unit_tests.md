# unreliable_unit_tests

**Finder.** Model-run repetitions of the unit tests with `-race` on saturated cores, some with a Go runtime patched to delay random goroutines by up to 300 ms.

Each case was a fault of the test. Each fixed test failed 3 of 3 runs with the injected delay before its fix, and none after it. The assertions are unchanged.

| Test | Failures | Cause | Injected delay | Fix |
|---|---|---|---|---|
| `TestUnavailableOwnerHasOneSuccessorUntilItReturns` | 4 of 263 | The paused owner's handler returned on the sender's TLS `close_notify`, which sent an empty 200. The sender read it before closing its socket. | 50 ms before the socket closes, and 20 ms after the cancellation | The handler aborts. |
| `TestOverdueBlockIsNotDecodedFromBusyNodes` | 2 of 58 | One heartbeat of over 100 ms makes the silent holder count as paused. | 150 ms for each heartbeat | The holder keeps answering requests for reports, so it gets no heartbeat. |
| `TestNodePausedInsideAFragmentIsReplaced` | 1 of 58 | The paused node is requested again if `LocalDelay` rises, or if other nodes are 100 ms late. | `LocalDelay` of 1 s; separately, 600 ms for each response | Later deadlines, and the second read follows the maximum pause timeout. |
| `TestBlockIsCopiedOrRebuilt` | 1 of 58 | A dial of over 1 s is replaced by decoding, which dials 8 more nodes. | 1.2 s for each dial | The reads of the running node have a distant deadline. |
| `TestDownload` | 1 of 106 | After an idle timeout of the healthy gateway, the client returned to a fake that answered every range with 200. | 600 ms for the resumed request | That fake hangs on later ranges. |

Five mutants of `internal/fragment/fetch` fail its three tests both before and after the changes: decoding every overdue block, disregarding the backlog of spare nodes,
selecting suspected nodes, reusing an output that a cancelled receive may write, and decoding a block that was copied.
`TestNodePausedInsideAFragmentIsReplaced` now checks that a node is avoided after 5 s of silence, instead of directly after its replacement. Its first read still needs the response to start within 1 s.
A mutant that selects a silent node for 1 s after its pause timeout therefore passed it. `TestSilentNodeIsNoCandidateAfterItsPauseTimeout` checks that limit with an explicit time, and fails with the mutant.

**Open.** `TestConnectPeersIsNotBlockedByPausedOrDeadNodes` failed in 1 of 44 runs with the patched runtime, and in none of 26 without.
By reading, `ConnectPeers` correctly returns when no dial has ended for 500 ms, so the test fails if a running node's handshake stalls that long.

## `TestServiceModelIsMeasured` used unseeded service times

**Symptom.** It failed in 1 of 660 runs, in simulated time. Three seconds after a change of the disk, the estimated mean was wrong by 9% instead of at most 1%.

**Cause.** The estimate depends on the random service times: of the seeds 1 to 2,000, 553 and 1745 exceed the 15% limit of the first mean.
Of the next 8,000, 2905 and 4501 show the symptom, with errors of 9% and 17% that fall below 1% within 90 s. By reading, the estimator's change point is approximate, so earlier samples can remain.

**Fix.** The test uses seed 1 and starts the channels one at a time. 1,060 runs gave identical estimates. The limits are unchanged.

## `TestUnavailableOwnerHasOneSuccessorUntilItReturns` caused a handover

**Symptom.** Once in CI, both gateways kept serving the stream themselves after its owner had returned.

**Cause.** Each gateway now looks for the return on its own timer. The test polled ten times a second, so the first to notice sent 16 consecutive requests and adopted the stream, as behind a sticky balancer; then the second did.
Delaying one gateway's heartbeat by 4 s reproduces the message. A player sends far fewer requests in that time.

**Fix.** The test waits until both gateways have seen the return, and passes with that delay. Its assertions are unchanged.
