# nginx ignored a signing key before a no-break space

Open.

**Found by** a model-run check of access and secrets.

**Symptom** The optional token check refuses a key that a gateway accepts, if a no-break space and a comment follow it.

**Cause** In njs, `\s` does not match a no-break space, so `readKeys` in `token.js` keeps the comment.

**Fix** None yet. Replacing that character by a space first is the proposal, which was not run.
