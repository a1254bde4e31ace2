#!/bin/sh
# Makes one of the archives that stored_test.go opens, with an old commit's own command and client. It needs the git history.
# Never make an archive again to get a test to pass: users have folders like these. Add one for each version that is shipped.
#
#   ./make.sh 5d53c00  5d53c00          -port 9951 -oldest
#   ./make.sh a173961  a173961          -port 9961
#   ./make.sh 8be687e0 8be687e0         -port 9971
#   ./make.sh 8be687e0 8be687e0-rescued -port 9981 -rescues
#   ./make.sh cb719857 cb719857         -port 9991
#   ./make.sh 09d9d624 09d9d624         -port 9941
#   ./make.sh 172943cd 172943cd         -port 9931
#   ./make.sh 370bc3c3 370bc3c3         -port 9921
#   ./make.sh cce6a6c3 cce6a6c3         -port 9911
#   ./make.sh cce6a6c3 cce6a6c3-loads   -port 9901 -loads
#   ./make.sh 4783cbfe 4783cbfe-yields  -port 9891 -yields
#   ./make.sh 4783cbfe 4783cbfe-models  -port 9881 -yields -models
set -eu
commit=$1 name=$2
shift 2
here=$(cd "$(dirname "$0")" && pwd)
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

git -C "$here/../../.." archive "$commit" | tar -x -C "$scratch"
cd "$scratch"
mkdir cmd/make cluster
cp "$here/make.go" cmd/make
go build -o bin/ ./cmd/freshet ./cmd/make
cd cluster
../bin/make -freshet "$scratch/bin/freshet" -output "$here/$name.zip" "$@"
