package video

// TitleURLVersion is the version in the stream URLs of every title from parts, so that an edit keeps their cache keys.
var TitleURLVersion = Version{15: 1}
