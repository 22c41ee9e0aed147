version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, intrange, misspell, nolintlint, unconvert, usestdlibvars, wastedassign]
  settings:
    depguard:
      rules:
        # Shared packages import no role, and a role imports no other, except for the catalog's client.
        shared:
          files: ["!$test", "**/api/**", "**/client/**", "**/internal/fragment/**", "**/internal/rpc/**", "**/internal/model/**", "**/internal/format/**", "**/internal/platform/**", "**/internal/metadata/catalog/**"]
          deny: &roles
            - pkg: github.com/sovira/vodstore/internal/gateway
            - pkg: github.com/sovira/vodstore/internal/storage
            - pkg: github.com/sovira/vodstore/internal/controller
            - pkg: github.com/sovira/vodstore/internal/metadata/server
            - pkg: github.com/sovira/vodstore/internal/metadata/etcdadapter
            - pkg: github.com/sovira/vodstore/internal/cli
            - pkg: github.com/sovira/vodstore/internal/tools
        gateway:
          files: ["!$test", "**/internal/gateway/**"]
          list-mode: lax
          allow: [github.com/sovira/vodstore/internal/gateway]
          deny: *roles
        storage:
          files: ["!$test", "**/internal/storage/**"]
          list-mode: lax
          allow: [github.com/sovira/vodstore/internal/storage]
          deny: *roles
        controller:
          files: ["!$test", "**/internal/controller/**"]
          list-mode: lax
          allow: [github.com/sovira/vodstore/internal/controller]
          deny: *roles
        metadata:
          files: ["!$test", "**/internal/metadata/server/**", "**/internal/metadata/etcdadapter/**"]
          list-mode: lax
          allow: [github.com/sovira/vodstore/internal/metadata/etcdadapter]
          deny: *roles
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
