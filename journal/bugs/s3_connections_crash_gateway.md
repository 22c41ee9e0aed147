# S3 connections ended the gateway

**Found by** the black-box check of the S3 endpoint.

**Symptom.** Near the limit on open files, one ffmpeg or 1,100 idle connections made `accept` fail, and the process exited.

**Cause.** fasthttp takes EMFILE for permanent, and the S3 port was not counted in the gateway's limit on connections.

**Fix.** Both ports accept through `descriptors.Listener`, which repeats a temporary failure, and share one pool, which closes the longest idle connection of either. The S3 port also has a pool of its own: 8,192 connections and at most half of the descriptors, or under 8,192 descriptors a sixteenth. A request's header must arrive within 30 s.

**Test.** `TestGuards/FileLimit` and `TestAcceptOutlastsALackOfDescriptors`.

**Cost.** With a low limit on open files, further S3 clients wait. The endpoint reads one private field of versitygw to get its HTTP server, and binds one address of a host name, like the main port.
