# Raft went through HTTPS_PROXY

**Found by** a model-run check of the code's assumptions.

**Symptom.** With `HTTPS_PROXY` set, no metadata member became ready.

**Cause.** etcd's peer clients use `http.ProxyFromEnvironment`. It exempts loopback addresses, so no test showed it.

**Fix.** A metadata process sets `NO_PROXY=*` before its first request.

**Test.** `TestRaftIgnoresHTTPSProxy`.

**Cost.** None.
