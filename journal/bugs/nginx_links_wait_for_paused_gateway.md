# nginx_links_wait_for_paused_gateway

**Found by** a model-run check of access control.

**Symptom.** With one paused gateway, file links and the player page took 80 s.

**Cause.** Their locations did not probe the gateway first.

**Fix.** They do, as starts do.

**Test.** `TestAccess/ProxyProbesBeforeLinks`.

**Cost.** One request to `/readyz` for each link or asset, cache hits included. A link that a gateway had accepted before its pause still waits 80 s, because downloads may be that slow under load.
