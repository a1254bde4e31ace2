version: v2
modules:
  - path: api
  - path: internal/feeding/wire
    lint:
      use: [BASIC]
      except: [PACKAGE_DIRECTORY_MATCH]
  - path: internal/node/status/report
    lint:
      use: [BASIC]
      except: [PACKAGE_DIRECTORY_MATCH]
lint:
  use: [STANDARD]
