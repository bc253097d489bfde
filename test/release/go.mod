module github.com/ebbkv/ebb/test/release

go 1.26.0
