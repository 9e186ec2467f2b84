// A writer is what attaches a volume and what a fence applies to. A registered host is one writer,
// with the host's name. The administrator has several:
//
//   administrator@MACHINE:SOCKET   a gateway
//   administrator@MACHINE          the other clients of a machine
//   administrator                  the clients that state no origin, such as those of release 0.1.0
#pragma once

#include <string>
#include <string_view>

#include "protocol/host.pb.h"

namespace pairstore {

// Return values for OpenSession.origin.
std::string make_machine_origin(std::string_view node_name, std::string_view machine_id);
std::string make_gateway_origin(std::string_view machine_origin, std::string_view socket_path);

// Returns the name of the administrator's writer with this origin.
std::string make_writer_name(std::string_view origin);
// Returns the writer name of an administrator's session. A gateway of release 0.1.0 states its
// origin only in its instance name.
std::string derive_writer_name(const proto::OpenSession& session);

// Returns the name of the writer's host, which is a prefix of writer_name.
std::string_view get_writer_host(std::string_view writer_name);
// Returns writer_name without the socket path of a gateway.
std::string_view get_writer_machine(std::string_view writer_name);
// Returns an empty path unless the writer is a gateway.
std::string get_writer_socket_path(std::string_view writer_name);

// True if both names belong to one host or machine, or neither states an origin.
bool have_same_machine(std::string_view first_name, std::string_view second_name);

// Returns an empty name unless instance_name is that of a gateway's session.
std::string parse_gateway_volume_name(const std::string& instance_name);

}  // namespace pairstore
