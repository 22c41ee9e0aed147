# Which defaults are unsafe

| Default | Judgement |
| --- | --- |
| The packaged gateway listens on loopback, and every listener must be named | Safe. |
| Every token scope could play every video | Changed. A token for monitoring or for deletes could list the library and stream all of it. Those two scopes now get an empty `playback_path`. `upload` keeps it, because a track edit or a rollback returns one anyway. |
| `/metrics` needs no token on the viewers' port | Kept. The public interface requires it, and the load generator reads it there. It has no video IDs, at most 64 scrapes run at once, and the nginx example does not forward it. Requiring a token once `--metrics-listen` is set would break the existing black-box checks, which use both. |
| File links never expire | Kept. They serve only files that an operator has published, a hide or a delete ends them within 10 s, and pages embed them. `lifetime_seconds` limits one. |
