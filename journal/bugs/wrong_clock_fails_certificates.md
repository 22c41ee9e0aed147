# A clock before the certificates' issue time failed every new connection

**Found by** a model-run check of history.

**Symptom.** A gateway whose clock had stepped back by a year stayed ready, and answered every upload with 503.

**Cause.** Certificates were valid from 24 h before their issue, by the verifier's wall clock.

**Fix.** New certificates are valid from 1970. An existing authority is never reissued, so a node also verifies peers at no time before the `NotBefore` of its own certificates, as do the peer connections of etcd.

**Test.** `TestClockBeforeTheIssueTimeAcceptsCertificates` in `credentials`.

**Cost.** None. A clock past the certificate's expiry still fails, because a node cannot tell that from a real expiry.
