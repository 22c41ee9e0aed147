// Verifies a stream token without a gateway. docs/access.md specifies the scheme.
import crypto from 'crypto';
import fs from 'fs';

const streamPathPattern = /^\/play\/([\w.-]+)\/([0-9a-f]{32})\/(?:([0-9a-f]{32})\.)?([\w-]{44})\/[^?]/;
const formatVersion = 1;
const claimsBytes = 17;
// In njs, \s matches only ASCII.
const unicodeSpacePattern = /[\u0085\u00a0\u1680\u2000-\u200a\u2028\u2029\u202f\u205f\u3000]/g;

// readKeys skips comments and invalid lines, as a gateway does.
function readKeys(path) {
    return fs.readFileSync(path, 'utf8').replace(unicodeSpacePattern, ' ').split('\n')
        .map(line => line.replace(/(^|\s)#.*/, '').trim())
        .filter(key => /^\S{16,}$/.test(key) && /[A-Za-z0-9]/.test(key));
}

function isValidPath(path, keys, nowSeconds) {
    const match = streamPathPattern.exec(path);
    if (!match) {
        return false;
    }
    const id = match[1], version = match[2], filesVersion = match[3];
    const token = Buffer.from(match[4], 'base64url');
    const expirySeconds = token.readUInt32BE(1) * 2 ** 32 + token.readUInt32BE(5);
    const message = Buffer.concat([
        token.slice(0, claimsBytes),
        Buffer.from(filesVersion || version, 'hex'),
        Buffer.from(filesVersion ? `${id}/${version}` : id),
    ]);
    return token[0] === formatVersion && nowSeconds < expirySeconds && keys.some(key => {
        const expected = crypto.createHmac('sha256', key).update(message).digest();
        let difference = 0; // The comparison takes constant time.
        for (let index = claimsBytes; index < token.length; index++) {
            difference |= token[index] ^ expected[index - claimsBytes];
        }
        return difference === 0;
    });
}

function verifyRequest(request, nowSeconds) {
    const keys = readKeys(request.variables.vodstore_signing_keys);
    request.return(isValidPath(request.variables.request_uri, keys, nowSeconds) ? 204 : 403);
}

export default {
    authorizeRequest: request => verifyRequest(request, Date.now() / 1000),
    checkOpenResponse: request => verifyRequest(request, 0), // It outlasts the expiry of its token.
};
