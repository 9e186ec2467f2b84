#pragma once

#include "config/cluster_config.h"
#include "protocol/api/http_client.h"
#include "protocol/api/json.h"

namespace pairstore {

// Calls /v3/cluster/member/OPERATION. Fails with kUnavailable unless the response lists members.
Result<Json> send_etcd_member_request(HttpClient& client, std::string_view operation,
                                      const Json& body = Json::object());

// Asks member, to which client is connected, for the members of its etcd cluster. Fails with
// kFailedPrecondition if they are fewer than listed_count, the number in the cluster file: the
// remaining members can then form a second cluster.
Status check_etcd_member_count(HttpClient& client, const EtcdMemberConfig& member,
                               size_t listed_count);

}  // namespace pairstore
