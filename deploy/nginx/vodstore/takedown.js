// Ends an open response from the cache after a takedown, which no gateway can do.

const minWatchedBytes = 64 * 1024; // A socket buffers a smaller response at once.
// A check takes up to 4 s, so a response ends within 10 s of the start of its last successful one.
const checkIntervalMs = 2000, maxEvidenceAgeMs = 5500;
// A file link's hit follows a gateway's approval by up to this time: X-Accel-Expires, and the rest of a second.
const maxLinkEntryAgeMs = 2000;
// A key sends a link's checks to one gateway, which may fail the first while it reads the playlists.
const maxFailedChecksWithKey = 2;
// The connection's next request waits for the poll that finds the response complete.
const maxPollIntervalMs = 100;
// These are a gateway's limits for a slow viewer.
const sendTimeoutMs = 60000, minBytesPerMs = 16;
// These equal proxy_read_timeout. Only the cache distinguishes a truncated miss from one that the viewer does not read.
const authorizationTimeoutMs = 1500, streamReadTimeoutMs = 8000, linkReadTimeoutMs = 80000;

const fileLinkPattern = /^\/play\/[^/]+\/file\/([\w-]{44})[./]/;

// getEndTime returns when a file link expires or a stream's period ends, in Unix seconds, or 0.
function getEndTime(request) {
    const match = fileLinkPattern.exec(request.uri);
    if (!match) {
        return Number(request.variables.vodstore_period_end || 0) / 1000;
    }
    const token = Buffer.from(match[1], 'base64url');
    return token.readUInt32BE(1) * 2 ** 32 + token.readUInt32BE(5);
}

// limitLifetime keeps a response from being cached beyond getEndTime. A hit has the max-age of the time when it was stored.
function limitLifetime(request) {
    const endTime = getEndTime(request), cacheControl = request.headersOut['Cache-Control'];
    if (endTime && cacheControl) {
        const remainingSeconds = Math.max(Math.floor(endTime - Date.now() / 1000), 0);
        request.headersOut['Cache-Control'] = cacheControl.replace(/\d+/g, seconds => Math.min(seconds, remainingSeconds));
    }
}

// isStorable tells whether a miss goes to the cache. Any other is read no faster than it is sent, so its gateway ends it.
// A file link's X-Accel-Expires overrides its Cache-Control.
function isStorable(request) {
    const isStream = request.variables.vodstore_check_location === '/check-stream';
    return !request.variables.vodstore_is_large && !(isStream && /no-store/.test(request.headersOut['Cache-Control']));
}

// startWatch is the header filter of the cached locations.
function startWatch(request) {
    limitLifetime(request);
    const length = Number(request.headersOut['Content-Length']), cacheStatus = request.variables.upstream_cache_status;
    if (request.method === 'GET' && request.status < 300 && length >= minWatchedBytes && cacheStatus && (cacheStatus === 'HIT' || isStorable(request))) {
        request.variables.vodstore_entity_tag = request.headersOut.ETag || '*';
        request.subrequest('/watch-response', {args: `length=${length}&cache=${cacheStatus}&age=${request.variables.request_time}`, detached: true});
    }
}

// watchResponse runs beside the response. Status 444 closes its connection, or resets its HTTP/2 stream.
function watchResponse(request) {
    const length = Number(request.args.length), checkLocation = request.variables.vodstore_check_location, isStream = checkLocation === '/check-stream', startedAt = Date.now();
    let allowedAt = startedAt - Math.min(1000 * request.args.age, authorizationTimeoutMs), checkedAt = startedAt, failedCheckCount = 0;
    let sentBytes = 0, sentAt = startedAt, isStored = request.args.cache === 'HIT';
    if (isStored && !isStream) {
        allowedAt = startedAt - maxLinkEntryAgeMs;
        checkedAt = startedAt - maxLinkEntryAgeMs / 2; // Its second check may still be in time.
    }

    function endResponse(cause) {
        request.error(`ended a response after ${sentBytes} of ${length} bytes: ${cause}`);
        request.return(444);
    }

    function handleCheck(reply, isRetry) {
        // Without token.conf, a stream's check gets 404 if no gateway answers.
        const isRefused = isStream ? reply.status === 403 : reply.status < 500;
        if (reply.status >= 200 && reply.status < 300) {
            allowedAt = checkedAt;
        } else if (!isStream && !isRefused && !isRetry && Date.now() - allowedAt <= maxEvidenceAgeMs) {
            failedCheckCount++;
            // Without a key, another gateway may answer in place of one that fails every check.
            return request.subrequest(checkLocation, {method: 'HEAD'}, retryReply => handleCheck(retryReply, true));
        } else if (isRefused || Math.max(Date.now(), checkedAt + checkIntervalMs) - allowedAt > maxEvidenceAgeMs) {
            return endResponse(`its check got status ${reply.status}, and the last approval is ${Date.now() - allowedAt} ms old`);
        }
        pollResponse();
    }

    function handleCacheStatus(reply) {
        isStored = reply.variables.upstream_cache_status === 'HIT';
        return isStored ? pollResponse() : endResponse('the miss is idle and not in the cache');
    }

    function pollResponse() {
        const now = Date.now(), previousBytes = sentBytes;
        sentBytes = Number(request.variables.bytes_sent);
        sentAt = sentBytes > previousBytes ? now : sentAt;
        if (sentBytes >= length) {
            request.return(204);
        } else if (now - startedAt > sendTimeoutMs + length / minBytesPerMs || now - sentAt > linkReadTimeoutMs) {
            endResponse('the viewer is too slow');
        } else if (isStream && !isStored && now - sentAt > streamReadTimeoutMs) {
            request.subrequest('/check-cache', {method: 'HEAD'}, handleCacheStatus);
        } else if (now - checkedAt >= checkIntervalMs) {
            checkedAt = now;
            const hasKey = !isStream && failedCheckCount < maxFailedChecksWithKey;
            request.subrequest(checkLocation, {method: 'HEAD', args: hasKey ? `vodstore_check_key=${request.variables.connection}` : ''}, handleCheck);
        } else {
            setTimeout(pollResponse, Math.min(2 + (now - startedAt) / 4, maxPollIntervalMs));
        }
    }

    pollResponse();
}

export default {startWatch, watchResponse};
