version: v2
modules:
  - path: api
  - path: internal/wire
    lint:
      use: [BASIC]
      except: [PACKAGE_DIRECTORY_MATCH]
  - path: internal/status/report
    lint:
      use: [BASIC]
      except: [PACKAGE_DIRECTORY_MATCH]
lint:
  use: [STANDARD]
