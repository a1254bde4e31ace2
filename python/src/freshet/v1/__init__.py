"""Generated from api/freshet/v1 by `make generate`."""
