// The text forms of a WriterIdentity: names for operators, and the strings of released clients and
// pools, which are parsed once, where they enter.
//
//   HOST@MACHINE:SOCKET   a gateway
//   HOST@MACHINE          the other clients of a machine
//   HOST                  the clients that state no machine, such as libpairstore 0.1.0
//
// The part after the @ is the origin. The scope of a fence for one boot is HOST@MACHINE/BOOT.
#pragma once

#include "base/error.h"
#include "protocol/host.pb.h"
#include "protocol/writer_identity.h"

namespace pairstore {

std::string format_writer_name(const WriterIdentity& identity);
// The same, but only the host's name for a registered host, which is meant for one machine.
std::string format_holder_name(const WriterIdentity& identity);
// For messages: "the gateway on SOCKET", "an NVMe or iSCSI initiator" or "a library process".
std::string describe_writer_kind(const WriterIdentity& identity);
// Unlike format_writer_name(), includes the boot.
std::string format_scope_name(const WriterIdentity& scope);
// The inverse of format_writer_name() for an identity without a machine_id.
WriterIdentity parse_writer_name(std::string_view name);

// Returns the identity of a VolumeAccess.Writer or Fence, which has only a name below level 3.
template <typename Message>
WriterIdentity get_stored_identity(const Message& message, std::string_view name) {
  return message.has_identity() ? decode_writer_identity(message.identity())
                                : parse_writer_name(name);
}

// Return values for OpenSession.origin.
std::string make_machine_origin(std::string_view node_name, std::string_view machine_id);
std::string make_gateway_origin(std::string_view machine_origin, std::string_view socket_path);

// Fails if OpenSession.identity is present, and is incomplete or cannot be displayed.
Status validate_session_identity(const proto::OpenSession& session);
// Returns the identity of a session of this host, from the most precise field that it has. A
// gateway of release 0.1.0 states its origin only in its instance name.
WriterIdentity derive_session_identity(std::string_view host_name,
                                       const proto::OpenSession& session);

// Returns an empty name unless instance_name is that of a released gateway's session.
std::string parse_gateway_volume_name(const std::string& instance_name);
// Returns the last field, which is the volume's name in the instance name of every gateway.
std::string_view get_instance_suffix(std::string_view instance_name);

}  // namespace pairstore
