//! Nodes with real files and loopback sockets.

mod configuration;
mod driver;
mod epochs;
mod harness;
mod references;
mod scripted;
mod watermark;
