#include "protocol/api/etcd_members.h"

#include "protocol/api/messages.h"

namespace pairstore {

Result<Json> send_etcd_member_request(HttpClient& client, std::string_view operation,
                                      const Json& body) {
  const auto response =
      client.send_request({.method = "POST",
                           .target = fmt::format("/v3/cluster/member/{}", operation),
                           .headers = {{"Content-Type", kJsonContentType}},
                           .body = format_json(body)});
  if (!response) return forward_error(response);
  Result<Json> reply = parse_json_object(response->body);
  if (reply && !reply->value("members", Json()).empty()) return reply;
  return make_error(ErrorCode::kUnavailable, "HTTP status {}: {:.200}", response->status,
                    response->body);
}

Status check_etcd_member_count(HttpClient& client, const EtcdMemberConfig& member,
                               size_t listed_count) {
  const Result<Json> listing = send_etcd_member_request(client, "list");
  if (!listing) return forward_error(listing);
  const size_t member_count = listing->at("members").size();
  if (member_count >= listed_count) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the cluster file lists {} etcd members, but the cluster of {} has {}, so the "
                    "others would form a second cluster; stop all members, empty their "
                    "directories and start them again",
                    listed_count, member.name, member_count);
}

}  // namespace pairstore
