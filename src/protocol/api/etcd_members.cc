#include "protocol/api/etcd_members.h"

#include "protocol/api/messages.h"

namespace pairstore {

Status check_etcd_member_count(HttpClient& client, const EtcdMemberConfig& member,
                               size_t listed_count) {
  const auto response = client.send_request({.method = "POST",
                                             .target = "/v3/cluster/member/list",
                                             .headers = {{"Content-Type", kJsonContentType}},
                                             .body = "{}"});
  if (!response) return forward_error(response);
  const size_t member_count =
      parse_json_object(response->body).value_or(Json::object()).value("members", Json()).size();
  if (member_count == 0) {
    return make_error(ErrorCode::kUnavailable, "HTTP status {}: {:.200}", response->status,
                      response->body);
  }
  if (member_count >= listed_count) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the cluster file lists {} etcd members, but the cluster of {} has {}, so the "
                    "others would form a second cluster; stop all members, empty their "
                    "directories and start them again",
                    listed_count, member.name, member_count);
}

}  // namespace pairstore
