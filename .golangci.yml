version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, intrange, misspell, nolintlint, unconvert, usestdlibvars, wastedassign]
  settings:
    depguard:
      rules:
        # A role is imported only by itself, the commands and the tools. The catalog's client is shared.
        gateway:
          files: ["$all", "!$test", "!**/cmd/vodstore/**", "!**/test/{peers,objectstore,scale}/**", "!**/internal/tools/**", "!**/internal/gateway/**"]
          deny:
            - pkg: github.com/sovira/vodstore/internal/gateway
        storage:
          files: ["$all", "!$test", "!**/cmd/vodstore/**", "!**/test/{peers,objectstore,scale}/**", "!**/internal/tools/**", "!**/internal/storage/**"]
          deny:
            - pkg: github.com/sovira/vodstore/internal/storage
        controller:
          files: ["$all", "!$test", "!**/cmd/vodstore/**", "!**/test/{peers,objectstore,scale}/**", "!**/internal/tools/**", "!**/internal/controller/**"]
          deny:
            - pkg: github.com/sovira/vodstore/internal/controller
        metadata:
          files: ["$all", "!$test", "!**/cmd/vodstore/**", "!**/test/{peers,objectstore,scale}/**", "!**/internal/tools/**", "!**/internal/metadata/server/**"]
          deny:
            - pkg: github.com/sovira/vodstore/internal/metadata/server
            - pkg: github.com/sovira/vodstore/internal/metadata/etcdadapter
        tools:
          files: ["$all", "!$test", "!**/cmd/vodstore/**", "!**/test/{peers,objectstore,scale}/**", "!**/internal/tools/**", "!**/internal/cli/**", "!**/internal/testutil/**"]
          deny:
            - pkg: github.com/sovira/vodstore/internal/cli
            - pkg: github.com/sovira/vodstore/internal/tools
        # Formats and platform code know no protocol.
        formats:
          files: ["!$test", "**/internal/format/**", "**/internal/platform/**"]
          deny:
            - pkg: github.com/sovira/vodstore/internal/fragment
            - pkg: github.com/sovira/vodstore/internal/rpc
            - pkg: github.com/sovira/vodstore/internal/metadata
            - pkg: github.com/sovira/vodstore/internal/model
        # Decision code does no I/O.
        decisions:
          files: ["!$test", "**/internal/model/**", "**/internal/controller/planner/**", "**/internal/gateway/admission/**", "**/internal/fragment/selection/**", "**/internal/storage/diskqueue/**"]
          deny:
            - pkg: net
            - pkg: os$
            - pkg: github.com/sovira/vodstore/internal/rpc
            - pkg: github.com/sovira/vodstore/internal/metadata
            - pkg: github.com/sovira/vodstore/internal/fragment/fetch
            - pkg: github.com/sovira/vodstore/internal/fragment/transport
            - pkg: github.com/sovira/vodstore/internal/platform/nonblock
  exclusions:
    presets: [std-error-handling]
