import type { MessageInitShape } from "@bufbuild/protobuf";
import type { Request, RequestSchema } from "./generated/api/meridian/v1/wire_pb.js";

export * from "./generated/api/meridian/v1/wire_pb.js";

/** Any subset of a request's fields. */
export type RequestFields = Exclude<MessageInitShape<typeof RequestSchema>, Request>;
