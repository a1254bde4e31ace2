version: v2
modules:
  - path: api
  - path: internal/wire
    lint:
      use: [BASIC]
      except: [PACKAGE_DIRECTORY_MATCH]
lint:
  use: [STANDARD]
