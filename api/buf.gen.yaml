version: v2
plugins:
  - local: protoc-gen-go
    out: ../internal/base/pb
    opt: paths=source_relative
  - local: protoc-gen-go-vtproto
    out: ../internal/base/pb
    opt: paths=source_relative,features=marshal+size+clone
  - local: protoc-gen-go-decode
    out: ../internal/base/pb
    opt: paths=source_relative
